//! Gives callers their proven outcomes, and askers the log's answers to their questions.

use twinrun_proto::Seal;
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::Concluded;
use twinrun_shard::Answer;

use super::context::Context;
use super::sends::{Owed, Sends};
use super::splitter::Splitter;
use super::{observation, questions};

/// Closes a call that has ended.
#[inline]
pub fn conclude(
    cx: &mut Context,
    outcome: Concluded,
    seal: Seal,
    sends: &mut Sends,
    splitter: &mut Splitter,
) {
    let (now, shard, end) = (cx.now(), cx.proposal.shard, &outcome.conclusion.end);
    let Some(mut invocation) = cx.queues.close(outcome.id) else { return };
    if !invocation.is_suspended() {
        cx.budget.load.note_finished(now - invocation.queued);
    }
    cx.budget.payloads.note_ended(&invocation.request, end);
    invocation.record_stages(&mut cx.out.meter, now);
    observation::note_concluded(&invocation, end, shard, now, cx.out);
    let askers = invocation.askers.iter().map(|(asker, _)| *asker).collect();
    let entity = invocation.request.entity().clone();
    splitter.note_invocation(&entity);
    cx.budget.load.note_turn();
    cx.out.meter.record_latency(now - invocation.arrived);
    cx.out.meter.record_ending(now, shard, &entity);
    let date = invocation.request.key_id().date;
    let owed = Owed { outcome: (outcome, seal), entity, date, askers };
    sends.replies.conclude(now, owed, &mut invocation.permit, cx.out);
    cx.budget.release(invocation.permit);
}

/// Answers the oldest open question.
#[inline]
pub fn give(
    cx: &mut Context,
    answer: Answer,
    seal: Seal,
    sends: &mut Sends,
) -> Result<(), Damaged> {
    let Context { env, tables, out, proposal, .. } = cx;
    let Some((asker, held)) = proposal.questions.pop() else { return Ok(()) };
    let replies = &mut sends.replies;
    match answer {
        Answer::Reading(statement) => replies.answer_read(asker, statement, seal),
        Answer::Readings(statement) => replies.answer(asker.call(), &statement, seal),
        Answer::Listed(statement) => replies.answer(asker.call(), &statement, seal),
        Answer::Unused(statement) => replies.answer(asker.call(), &statement, seal),
        Answer::Underway(statement) => {
            proposal.note_answer_about(statement.id);
            replies.answer(asker.call(), &statement, seal)
        }
        Answer::Expired(statement) => {
            proposal.note_answer_about(statement.key.id);
            replies.answer(asker.call(), &statement, seal)
        }
        Answer::Taken(statement) => {
            out.counters.reused_keys += 1;
            proposal.note_answer_about(statement.id);
            replies.answer(asker.call(), &statement, seal)
        }
        Answer::Barred(statement) => {
            proposal.note_answer_about(statement.id);
            replies.answer(asker.call(), &statement, seal)
        }
        Answer::OutOfReach(id) => {
            proposal.note_answer_about(id);
            out.reply(asker, questions::out_of_reach())
        }
        Answer::Lost(id) => {
            proposal.note_answer_about(id);
            out.reply(asker, questions::lost())
        }
        Answer::NoRepeat(_) => out.reply(asker, questions::still_running()),
        Answer::Admin(answer) => out.reply_admin(asker, *held.unwrap_or(answer)),
        Answer::Concluded(entity, date, statement) => {
            proposal.note_answer_about(statement.id);
            let owed = Owed { outcome: (statement, seal), entity, date, askers: [asker].into() };
            sends.repeat(env.now.moment, owed, tables, out)?;
        }
    }
    Ok(())
}
