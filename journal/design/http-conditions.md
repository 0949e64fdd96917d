# Conditional requests, without entity tags

A raw-socket test against RFC 9110 showed that a withdrawal with `If-Match: "stale"` ran. A caller who sends that believes the payment to be guarded.

| Option | Outcome |
| --- | --- |
| Use an entity's version as its `ETag` | Not built. The condition would have to be checked in the shard and be part of the request's identity, or the repeat of a committed payment would get 412. A handler can already check its state. |
| Refuse every conditional header | Not built. Section 13.1 requires a server to ignore conditions on dates where it has none, and caches add them. |
| Evaluate them as for resources that have no tag | Chosen. Only `*` can match, and nothing is stored. |

A write is checked before it runs. A read is checked afterwards, as only its answer shows whether the entity exists, and section 13.2.1 lets a 404 stand.
A handler's path has no representation of its own, so `If-None-Match: *` is true there, and does not mean "unless the entity exists".
