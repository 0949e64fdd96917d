# Three seeds and two flags that the simulator misjudged

All are from the sweep at `15e8a13b`. The product did what the manual says in each.

| Seed | Failure | Cause | Change |
| --- | --- | --- | --- |
| 14001251 | A cursor expired | The survivor was a cut-off leader that had released its slots by itself, so the audit missed that a split was undone. Only the narrower kind of loss had noted such a survivor's agreed slots. | A disaster notes them too. |
| 14001693 | A worker was still sending | Two voters waited beside an empty disk. The operator looked for that stop after 14 rounds, each of which waited 10 s for the stopped shard, and so used 166 of the audit's 300 s. | It looks after 12 s, which is what those rounds take otherwise. |
| 14002080 | A keeper was not ready | The same stop, beside a keeper that a charter had named and never reached. `status` said to run `recover`, but the operator knew of no cause for the missing log. | A disk that has never had an entry of the shard is one. |

`--lost-commits` and `--lost-split` were applied after a seed had drawn its features, so it could have an archive or a disaster too. An archive then holds all effects until a restore, and 13 of 24 seeds failed.
The flags now come first, and are refused beside an archive or a disaster that is asked for.
