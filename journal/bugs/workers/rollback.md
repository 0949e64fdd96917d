# A withdrawn build ran new calls, or came back

Models that tested release 0.3 found three faults in `twinrun build rollback`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Calls that were sent 4 to 5 s after a rollback committed on the withdrawn build. | A whole run went to the build that had recorded the first prelude in it. | A run ends before the first step that needs another build. |
| The command exited 75 with its change logged. Its repeat made the bad build active again. | With no argument it meant whichever build was active. | The directory remembers the withdrawn build until another is chosen, and the command means that one. |
| After a rollback, restarting the workers with a corrected program deployed nothing. | A rollback counted as an operator's choice of builds. | It leaves that flag as it was. |
| With that fix, a model that tested it saw one restart or `node remove` make the withdrawn build active again. | Nothing kept it from taking over, and it still had the most workers. | The withdrawn build never takes over by itself. |
| A later tester named the build that a rollback had returned to, and the withdrawn one became active. | A rollback left the withdrawn build as the previous one. | It leaves none, and the second rollback is refused. |
| A model tried every sequence of five commands, restarts and removals. After a later takeover or a second rollback, a removal made the first withdrawn build active. And `rollback` of a build that `activate` had just replaced succeeded, and left it as the one to return to. | The directory remembered one withdrawn build, only until the next choice, and only if it was running. | It keeps all of them, until an operator names one or it is no longer registered. The suspected `rollback`, `try`, `activate`, `rollback` revived nothing. |

Recording a withdrawn build's prelude again was rejected: its call began before the rollback, and its lookups would be made twice. Requiring the build's ID was rejected,
as it would break the documented command. The cost is a shorter run at a change of builds. To roll back a trial and then the active build, name the second.

Tests: `a_prelude_of_a_withdrawn_build_takes_no_other_step_there` in the scheduler, `a_rollback_is_remembered_and_does_not_end_deployment_by_restarts`,
`only_naming_it_brings_back_a_build_that_was_rolled_back`, `a_build_that_is_rolled_back_after_it_was_replaced_is_not_returned_to`, `no_rollback_returns_to_a_withdrawn_build` and `neither_a_restart_nor_a_removal_brings_a_withdrawn_build_back` in the directory, and the repeated rollback in `crates/twinrun/tests/handlers/builds.rs`.
