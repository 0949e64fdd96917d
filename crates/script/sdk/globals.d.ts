// The globals that a handler has, beside the language's own. Name this in `types`, in place of Node's.

import type * as web from './src/engine/web.js';

type UrlPart = 'origin' | 'protocol' | 'username' | 'password' | 'host' | 'hostname' | 'port' | 'pathname' | 'search' | 'hash';

declare global {
  const console: typeof web.console;
  const crypto: typeof web.crypto;
  const structuredClone: typeof web.structuredClone;
  const TextDecoder: typeof web.TextDecoder;
  const TextEncoder: typeof web.TextEncoder;
  const URLSearchParams: typeof web.URLSearchParams;
  const URL: Pick<typeof web.URL, 'canParse'> & (new (url: string | URL, base?: string | URL) => URL);
  type URL = web.URL & Readonly<Record<UrlPart, string>>;
  function atob(base64: string): string;
  function btoa(text: string): string;
  function queueMicrotask(job: () => void): void;
}
