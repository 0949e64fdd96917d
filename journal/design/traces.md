# Traces, metrics by handler, and workers' health

## The problem

A trial as a platform team could not follow one payment, tell which handler was failing, or probe a worker. A `traceparent` already reached the leader, the copies and the bank,
but nothing made a span. The budget was 2% of the main job with tracing off, and 5% with 1% of calls sampled.

## Choices

Only the chosen options were built and timed.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who times the crew and the log | The leader, from the four times that it already keeps for `stage_seconds`, once the call has ended | A span in each copy and replica: handler threads may use no socket or clock, and log entries carry no trace |
| The parent of the bank's span | The caller's span | The call's span: its ID would have to be stored with the effect, so a keeper's flags would decide what is logged. An ID derived from the `traceparent` collides when a batch shares one |
| Sends | No spans | A trace in each send changes the log and the seals of batches |
| The queue | A bounded channel of small records, and a thread that polls it, builds the spans and calls the OTLP exporter | The SDK's batch processor: lanes would build the spans, and it gives no count of what it drops |
| Names in spans | The entity's type and the handler | The entity's key: it may name a person, and a deletion cannot reach a collector |
| Which handlers have metrics | Those that have had an outcome, up to 500 a lane | Every name that is asked for: any caller could fill the table |
| A worker's readiness | Joined, linked to a keeper and not draining | Linked alone: keepers dial a restarted worker before its build has passed the check against stored data |

## The collector in the test

Neither Debian nor conda-forge had the OpenTelemetry Collector, and conda-forge's Jaeger is 1.31, from before Jaeger took OTLP. Rotel's makers publish their collector on PyPI.
It passes what it accepts on to the same mock that the plain test uses, so both tests make the same assertions.

## What it costs

With tracing off, `testing/cost/count` on the `halvard` mix gave 34,344 instructions for a commit at the leader before, and 34,556 after, which is 0.6% more. Each ending is now counted for its handler.
That tool leaves out the worker's process, where each lookup now reads the clock twice and updates a histogram.

## What went wrong

- The first draft gave stages to every call. One that is turned away in its queue still has its arrival as the start of each later stage, so its whole wait would have been called `log`.
- Rotel 0.0.1a15 sent gzip although it was told not to compress, so the mock saw no span. The mock now reads gzip.
