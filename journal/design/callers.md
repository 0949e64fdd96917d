# Clients that trust the keeper less, and a dashboard that diagnoses

## Binding an answer to its request

**The problem.** `Content-Digest` covers a body. Nothing in an answer named the entity, the handler or the idempotency key, so a caller could
not notice a proxy that mixed up two answers, or a key that was damaged on the way in.

| Option | Why it was or was not chosen |
| --- | --- |
| Echo the entity, key and handler in the JSON body | It changes every released answer, and the schemas forbid extra fields. A recalled answer could not repeat the request's body. |
| Echo the seal of the canonical request | Each client would need its own copy of the canonical JSON rules. A difference in key order or escapes would make a committed payment fail its check for ever. |
| Only a digest on the answer | This was the first design, and it is unsafe. If the key is damaged on the way in, the payment commits under the wrong key. The client sees the mismatch, resends under the right key, and pays twice. |
| A digest on the request that is checked before anything runs, and one on the answer that covers it | Chosen. It is one small file in the server, covers every route, and costs nothing for callers that do not send the header. |

Only the last was built. Two details were not obvious:

- The 400 for a damaged request must not carry a valid answer digest. If only the body was damaged, the request's digest still matches, and the
  client would take the 400 as final.
- A 401 that follows a lost answer is reported as `Unavailable`. `Refused` promises that nothing ran, and the first attempt may have committed.

The keeper is still trusted between parsing the path and sealing the request, and between checking the proof and writing the answer.

## Integers in TypeScript

Making every integer a `bigint` gives each field one type, but `JSON.stringify` then throws on every result, and the types that generators
write (`number`) are always wrong. So an integer is a `number` while that is exact, and the exported type `Integer` makes the compiler ask for
a conversion. A `number` beyond 2^53 in a request is refused, because it has been rounded before the client sees it.

## The dashboard's first line

**The problem.** The page showed the health of nodes, and nodes are healthy while a bank is down or a handler fails every request.

- No counter moved when a handler asked to be tried again, so 503s were invisible. Leaders now count them and keep the latest message, which
  is usually the whole diagnosis ("risk: cannot connect").
- A request that waits until its caller gives up moves no counter either. The page finds those from invocations that stay open while none ends.
- Totals summed over live keepers go backwards when one dies. Accumulating them in the page would only last until a reload. The page now takes
  differences for each keeper, and shows the last minute and no totals.
- The first rule made the line red whenever every recent invocation failed. A screenshot of an idle cluster with one parked send then said
  "Payments are not going through", because of that send's retries, and 30 misspelt requests did the same. Red now needs 10 failures, and bad
  input is amber.
- The replay table marked each value that no other worker shared. With two workers that is both of them. It now marks only the blamed worker.

The page cannot fail over to another keeper: the view has no HTTP addresses, and the page's content security policy allows only its own origin.
It names the keepers to try.
