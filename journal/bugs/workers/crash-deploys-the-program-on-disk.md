# A handler's crash deployed whatever program was on the disk

A model that tested release 0.3 built a new program over the old one's file, and crashed one handler. The workers restarted as the new build, which the directory took for a deployment.

A worker restarted by executing its path. On Linux it now executes `/proc/self/exe`, and then sets its process name back. Comparing the file's hash first was rejected, as there would
be nothing to execute if it differed. It costs nothing.

Test: `a_crash_restarts_the_running_build_and_not_the_file_at_its_path` in `crates/twinrun/tests/worker/main.rs`.
