# Restores after restores forgot a payout, or listed one that the books had

**Found by** an independent tester (a model), on real processes.

**How it showed.** A was replaced by B, which paid. B was restored to before that as C, which listed the payout. A second restore of A then listed nothing, and a retry paid again.
And after going back to A's last cut, a repeat that B had never sent was listed as a payout that the books lacked.

**Cause.** All timelines' rows went into one map by effect key, where C's note replaced B's row and was then dropped. Every open row counted, claimed or not.

**Fix.** `Findings` in `crates/archive/src/replay/findings.rs` only grows, and knows an effect by its key, service and request. It lists what a log claimed, and what had a claim before that log.
What a successor inherited from the restored timeline is left to that timeline's own log. A successor's note of a third timeline's effect counts, as operators may delete a replaced timeline.

Listing only claims was not enough: with B's folder deleted, the payout was forgotten again. Whether a successor's stopped row is from a third timeline goes by the time at which it was issued, which is one leader's.
That matters only once that timeline is deleted, or for a row that is listed although the books have it. Claims in a log depend on no clock.
An effect that is open in the base after a gap is still listed without a claim, as no log shows what happened to it.

The same mistake elsewhere: two requests under one key were listed as one. And `--ignore-later` skipped the refusal for a successor that is not fenced, so two clusters could carry on the same books.

**Tests.** The five in `crates/twinrun/tests/backup/successors.rs`. Each failed before the fix.

**Cost.** `--replaces --ignore-later` is refused while another timeline has neither a readable last cut nor a fence.
