// What a proxy needs to serve HTTPS.

import { execFileSync } from 'node:child_process';

const openssl = 'req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -keyout - -subj /CN=keeper -addext subjectAltName=IP:127.0.0.1';
const pem = execFileSync('openssl', openssl.split(' '), { encoding: 'utf8', stdio: 'pipe' });
/** The certificate signs itself. */
export const ca = pem.slice(pem.indexOf('-----BEGIN CERTIFICATE'));
export const tls = { key: pem, cert: ca };
