//! An HTTP/1.1 client for the keepers and the bank. Only the answer to a batch may come in chunks.
//!
//! The generator shares its cores with the cluster that it measures, so a request costs one write
//! and one read here, and no task or channel of its own.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use http::Uri;
use parking_lot::Mutex;
use rustls::ClientConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use twinrun_client::proto::digest::{CONTENT_DIGEST, content_digest};

const USUAL_BYTES: usize = 768;
const ANSWER_BYTES: usize = 256 << 20;
const HEADERS: usize = 32;

/// One server, and the connections to it that are idle.
pub struct Web {
    host: String,
    port: u16,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    /// The URL's path, with no slash at its end.
    prefix: String,
    /// The header lines that every request has.
    headers: String,
    /// The newest is reused, as the processor's caches still have it.
    idle: Mutex<Vec<Connection>>,
}

/// The parts of a request are sent as they are, so they must need no escaping.
pub struct Request<'a> {
    pub method: &'static str,
    pub path: &'a [&'a str],
    pub idempotency_key: Option<&'a str>,
    /// JSON, or empty.
    pub body: &'a [u8],
}

pub struct Answer {
    pub status: u16,
    bytes: Vec<u8>,
    body: Range<usize>,
}

enum Connection {
    Plain(TcpStream),
    Secure(Box<TlsStream<TcpStream>>),
}

impl Web {
    /// For `https` it trusts the cluster's authority alone.
    pub fn new(url: &str, ca_pem: &str) -> anyhow::Result<Self> {
        let uri: Uri = url.parse().with_context(|| format!("{url} is not a URL"))?;
        let (Some(scheme @ ("http" | "https")), Some(authority)) =
            (uri.scheme_str(), uri.authority())
        else {
            bail!("{url} must start with http:// or https://");
        };
        let host = authority.host().trim_matches(['[', ']']).to_owned();
        let (tls, usual_port) = match scheme {
            "https" => (Some((trusting(ca_pem)?, host.clone().try_into()?)), 443),
            _ => (None, 80),
        };
        Ok(Self {
            host,
            port: authority.port_u16().unwrap_or(usual_port),
            tls,
            prefix: uri.path().trim_end_matches('/').into(),
            headers: format!("host: {authority}\r\n"),
            idle: Mutex::default(),
        })
    }

    pub fn with_token(mut self, token: &str) -> anyhow::Result<Self> {
        ensure!(!token.contains(char::is_control), "the token holds a control character");
        self.headers += &format!("authorization: Bearer {token}\r\n");
        Ok(self)
    }

    /// Opens one more connection, and leaves it idle once it has carried `request`.
    pub async fn add_connection(&self, request: &Request<'_>) -> anyhow::Result<()> {
        self.send_on(self.connect().await?, request).await.map(drop)
    }

    /// Sends the request once. Dropping the future closes its connection.
    pub async fn send(&self, request: &Request<'_>) -> anyhow::Result<Answer> {
        self.send_on(self.take_connection().await?, request).await
    }

    /// For a request whose 200 is a stream of lines. Gives any other answer whole.
    pub async fn send_for_lines(
        &self,
        request: &Request<'_>,
        headers: &str,
        on_line: impl FnMut(&str) -> anyhow::Result<()>,
    ) -> anyhow::Result<Option<Answer>> {
        let (mut connection, bytes) =
            (self.take_connection().await?, self.encode(request, headers));
        let answer = match &mut connection {
            Connection::Plain(stream) => exchange_for_lines(stream, bytes, on_line).await?,
            Connection::Secure(stream) => exchange_for_lines(stream, bytes, on_line).await?,
        };
        self.idle.lock().push(connection);
        Ok(answer)
    }

    async fn take_connection(&self) -> anyhow::Result<Connection> {
        let idle = std::iter::from_fn(|| self.idle.lock().pop()).find(Connection::is_open);
        match idle {
            Some(connection) => Ok(connection),
            // Boxed, or every request would have room for a TLS handshake.
            None => Box::pin(self.connect()).await,
        }
    }

    async fn send_on(
        &self,
        mut connection: Connection,
        request: &Request<'_>,
    ) -> anyhow::Result<Answer> {
        let bytes = self.encode(request, "");
        let answer = match &mut connection {
            Connection::Plain(stream) => exchange(stream, bytes).await?,
            Connection::Secure(stream) => exchange(stream, bytes).await?,
        };
        self.idle.lock().push(connection);
        Ok(answer)
    }

    async fn connect(&self) -> anyhow::Result<Connection> {
        let stream = TcpStream::connect((&*self.host, self.port)).await?;
        stream.set_nodelay(true)?;
        Ok(match &self.tls {
            None => Connection::Plain(stream),
            Some((tls, name)) => {
                Connection::Secure(tls.connect(name.clone(), stream).await?.into())
            }
        })
    }

    fn encode(
        &self,
        Request { method, path, idempotency_key, body }: &Request,
        headers: &str,
    ) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(USUAL_BYTES + body.len());
        let mut put = |parts: &[&str]| parts.iter().for_each(|it| bytes.extend(it.as_bytes()));
        put(&[method, " ", &self.prefix]);
        put(path);
        put(&[" HTTP/1.1\r\n", &self.headers, headers]);
        if let Some(key) = idempotency_key {
            put(&["idempotency-key: ", key, "\r\n"]);
        }
        if !body.is_empty() {
            put(&["content-type: application/json\r\ncontent-length: "]);
            put(&[itoa::Buffer::new().format(body.len()), "\r\n"]);
            put(&[CONTENT_DIGEST, ": ", &content_digest(body), "\r\n"]);
        }
        put(&["\r\n"]);
        bytes.extend(*body);
        bytes
    }
}

impl<'a> Request<'a> {
    pub fn get(path: &'a [&'a str]) -> Self {
        Self { method: "GET", path, idempotency_key: None, body: &[] }
    }
}

impl Answer {
    pub fn body(&self) -> &[u8] {
        &self.bytes[self.body.clone()]
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        let mut headers = [httparse::EMPTY_HEADER; HEADERS];
        let mut head = httparse::Response::new(&mut headers);
        head.parse(&self.bytes).ok()?;
        value_of(&head, name)
    }
}

impl Connection {
    /// An idle connection has nothing to read, unless the server has closed it.
    fn is_open(&self) -> bool {
        let socket = match self {
            Self::Plain(socket) => socket,
            Self::Secure(stream) => stream.get_ref().0,
        };
        socket.try_read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }
}

/// The request's buffer takes the answer.
async fn exchange(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    mut bytes: Vec<u8>,
) -> anyhow::Result<Answer> {
    let head = ask(stream, &mut bytes).await?;
    read_whole(stream, bytes, head).await
}

async fn exchange_for_lines(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    mut bytes: Vec<u8>,
    mut on_line: impl FnMut(&str) -> anyhow::Result<()>,
) -> anyhow::Result<Option<Answer>> {
    let head = ask(stream, &mut bytes).await?;
    if head.length.is_some() {
        return read_whole(stream, bytes, head).await.map(Some);
    }
    let (mut used, mut lines) = (head.end, Vec::new());
    loop {
        bytes.drain(..std::mem::take(&mut used));
        let size = httparse::parse_chunk_size(&bytes).ok().context("a chunk has no size")?;
        match size {
            httparse::Status::Complete((start, size))
                if size.saturating_add(2) <= (bytes.len() - start) as u64 =>
            {
                if size == 0 {
                    return Ok(None);
                }
                used = start + size as usize + 2;
                lines.extend_from_slice(&bytes[start..used - 2]);
                let whole = lines.iter().rposition(|byte| *byte == b'\n').map_or(0, |at| at + 1);
                str::from_utf8(&lines[..whole])?.lines().try_for_each(&mut on_line)?;
                lines.drain(..whole);
            }
            _ => read_more(stream, &mut bytes).await?,
        }
    }
}

struct Head {
    status: u16,
    end: usize,
    /// Of the body.
    length: Option<usize>,
}

/// Sends the buffer, and reads into it until it has the answer's head.
async fn ask(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    bytes: &mut Vec<u8>,
) -> anyhow::Result<Head> {
    stream.write_all(bytes).await?;
    stream.flush().await?;
    bytes.clear();
    loop {
        read_more(stream, bytes).await?;
        if let Some(head) = parse_head(bytes)? {
            return Ok(head);
        }
    }
}

async fn read_whole(
    stream: &mut (impl AsyncRead + Unpin),
    mut bytes: Vec<u8>,
    Head { status, end, length }: Head,
) -> anyhow::Result<Answer> {
    let length = length.context("the answer has no Content-Length")?;
    ensure!(length <= ANSWER_BYTES, "the answer is over {ANSWER_BYTES} bytes");
    while bytes.len() < end + length {
        read_more(stream, &mut bytes).await?;
    }
    ensure!(bytes.len() == end + length, "the answer is longer than it says");
    Ok(Answer { status, bytes, body: end..end + length })
}

async fn read_more(
    stream: &mut (impl AsyncRead + Unpin),
    bytes: &mut Vec<u8>,
) -> anyhow::Result<()> {
    ensure!(bytes.len() <= ANSWER_BYTES, "the answer is over {ANSWER_BYTES} bytes");
    ensure!(stream.read_buf(bytes).await? > 0, "the server closed the connection");
    Ok(())
}

/// `None` until the whole head is there.
fn parse_head(bytes: &[u8]) -> anyhow::Result<Option<Head>> {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(end) = head.parse(bytes)? else { return Ok(None) };
    let length = value_of(&head, "content-length").and_then(|length| length.parse().ok());
    Ok(head.code.map(|status| Head { status, end, length }))
}

fn value_of<'a>(head: &httparse::Response<'_, 'a>, name: &str) -> Option<&'a str> {
    let header = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
    str::from_utf8(header.value).ok()
}

fn trusting(ca_pem: &str) -> anyhow::Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(ca_pem.as_bytes()) {
        roots.add(certificate.context("the cluster's `ca` is not a PEM certificate")?)?;
    }
    #[allow(deprecated, reason = "the keepers use this provider too")]
    let tls = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions()?;
    Ok(Arc::new(tls.with_root_certificates(roots).with_no_client_auth()).into())
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    const EMPTY_ANSWER: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n";

    /// The server sends `answer` a byte at a time, and then hangs up.
    async fn hear(answer: &'static str) -> anyhow::Result<Answer> {
        let (mut near, mut far) = tokio::io::duplex(1);
        tokio::spawn(async move { far.write_all(answer.as_bytes()).await });
        exchange(&mut near, Vec::new()).await
    }

    #[tokio::test]
    async fn an_answer_may_come_in_pieces_and_must_come_whole() {
        let answer = hear("HTTP/1.1 409 No\r\nContent-Length: 2\r\nA: b\r\n\r\n{}").await.unwrap();
        assert_eq!((answer.status, answer.body()), (409, &b"{}"[..]));
        assert_eq!(answer.header("a"), Some("b"));
        for (answer, cause) in [
            ("HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\n{}", "closed"),
            ("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n0\r\n\r\n", "Content-Length"),
            ("HTTP/1.1 200 OK\r\ncontent-length: 999999999999\r\n\r\n", "over"),
        ] {
            let error = hear(answer).await.err().expect(answer).to_string();
            assert!(error.contains(cause), "{error}");
        }
    }

    #[tokio::test]
    async fn a_connection_is_reused_until_the_server_closes_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let web = Web::new(&format!("http://{}", listener.local_addr().unwrap()), "").unwrap();
        for _connection in 0..2 {
            let serve = async {
                let (mut socket, _) = listener.accept().await.unwrap();
                for _request in 0..2 {
                    assert!(socket.read(&mut [0; 999]).await.unwrap() > 0);
                    socket.write_all(EMPTY_ANSWER).await.unwrap();
                }
                socket
            };
            let ask = async {
                for _request in 0..2 {
                    assert_eq!(web.send(&Request::get(&["/"])).await.unwrap().status, 200);
                }
            };
            drop(tokio::join!(serve, ask));
            let Some(Connection::Plain(idle)) = web.idle.lock().pop() else { panic!("none idles") };
            idle.readable().await.unwrap();
            web.idle.lock().push(Connection::Plain(idle));
        }
    }

    #[tokio::test]
    #[allow(deprecated, reason = "ring is the provider that the client uses")]
    async fn https_trusts_the_given_authority_alone() {
        let [ours, theirs] =
            [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
        let config = rustls::ServerConfig::builder().with_no_client_auth();
        let config =
            config.with_single_cert(vec![ours.cert.der().clone()], ours.signing_key.into());
        let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config.unwrap()));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("https://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            assert!(acceptor.accept(listener.accept().await.unwrap().0).await.is_err());
            let mut stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
            while stream.read(&mut [0; 999]).await.is_ok_and(|count| count > 0) {
                stream.write_all(EMPTY_ANSWER).await.unwrap();
            }
        });
        let get = Request::get(&["/"]);
        assert!(Web::new(&url, &theirs.cert.pem()).unwrap().send(&get).await.is_err());
        let web = Web::new(&url, &ours.cert.pem()).unwrap();
        for _request in 0..2 {
            assert_eq!(web.send(&get).await.unwrap().status, 200);
        }
    }
}
