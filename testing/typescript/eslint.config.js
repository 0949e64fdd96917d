import js from '@eslint/js';
import typescript from 'typescript-eslint';

export default typescript.config({ ignores: ['**/dist', '*.js', 'wallets/twinrun-sdk'] }, js.configs.recommended, typescript.configs.recommendedTypeChecked, {
  languageOptions: { parserOptions: { project: ['tsconfig.json', 'test/tsconfig.json', 'wallets/tsconfig.json', 'wallets/test/tsconfig.json'] } },
  rules: {
    '@typescript-eslint/no-floating-promises': ['error', { allowForKnownSafeCalls: [{ from: 'package', package: 'node:test', name: 'test' }] }],
  },
});
