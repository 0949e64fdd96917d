# The shape of the manual

**The problem.** The manual had grown to 89,000 words, as each fix added a clause to the sentence that it outdated. A newcomer could not follow the procedure for a disaster,
which was spread over four pages. About 90 terms were introduced in passing, and the glossary was under internals.

| Option | Verdict |
| --- | --- |
| Cut sentences from each page | No. The pages were ordered by mechanism, so a task stayed spread over several. |
| Move the details to pages that the budget does not count | No. That hides the length, and leaves two texts to keep true. |
| **Write it again by reader: concepts, guide, procedures, reference and internals** | **Chosen.** It came to 47,000 words before the features of release 0.7 were added. |

Three kinds of text left the manual, as each already stood somewhere that a test or the compiler keeps true:

- The tables of commands, flags, operators' routes and metrics. `--help`, `openapi.yaml` and the `HELP` lines have them.
- Constants that only tune a mechanism, such as the sizes at which runs are merged. Each is in the code, with its reason.
- Examples that repeated another's pattern: a currency exchange, a striped account, and three that showed one call each.

A restore, a forced recovery and the hold are now one numbered procedure each. The known issues are grouped by cause, and each group begins with what to do.
`testing/layers/tests/manual.rs` holds the budgets, and checks every link and anchor.
