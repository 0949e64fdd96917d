use super::*;

const PAY: Seal = Seal(1);
const DEPOSIT: Seal = Seal(2);
const ANN: Option<ClientId> = Some(ClientId(1));
const BOB: Option<ClientId> = Some(ClientId(2));

fn budget() -> Budget {
    Budget::new(&Tuning { open_invocations: 120, open_bytes: 1 << 20, ..Tuning::default() })
}

/// Makes calls until one is refused, either all to one entity or each to another.
fn flood(budget: &mut Budget, size: Amount, is_one_entity: bool) -> Vec<Permit> {
    let mut permits = Vec::new();
    let entity = |calls| Amount::count(if is_one_entity { calls } else { 0 });
    while budget.admits(Class::Call, (PAY, ANN, entity(permits.len())), size) {
        permits.push(budget.issue(Class::Call.of(PAY), ANN, size));
    }
    permits
}

#[test]
fn a_flood_leaves_room_for_whoever_differs_from_it_in_one_owner() {
    for (is_one_entity, taken, (handler, caller)) in
        [(true, 90, (PAY, ANN)), (false, 120, (DEPOSIT, ANN)), (false, 120, (PAY, BOB))]
    {
        let mut budget = budget();
        let permits = flood(&mut budget, Amount::ONE, is_one_entity);
        assert_eq!(permits.len(), taken);
        assert!(budget.admits(Class::Call, (handler, caller, Amount::NONE), Amount::ONE));
        budget.release(permits);
        assert_eq!(flood(&mut budget, Amount::ONE, is_one_entity).len(), taken);
    }
}

#[test]
fn large_calls_are_limited_by_their_bytes_and_leave_room_for_small_ones() {
    let mut budget = budget();
    assert_eq!(flood(&mut budget, Amount { count: 1, bytes: 1 << 18 }, false).len(), 4);
    assert_eq!(flood(&mut budget, Amount::ONE, false).len(), 116);
}

#[test]
fn what_is_set_aside_counts_only_against_its_own_account() {
    let mut budget = budget();
    let mut permits = flood(&mut budget, Amount::ONE, false);
    permits.iter_mut().for_each(|permit| budget.set_aside(permit, PAY));
    assert!(!budget.admits(Class::Call, (PAY, BOB, Amount::NONE), Amount::ONE));
    permits.iter_mut().for_each(|permit| budget.set_aside(permit, DEPOSIT));
    assert_eq!(flood(&mut budget, Amount::ONE, false).len(), 120);
    budget.release(permits);
    assert_eq!(budget.aside(Class::Call), Amount::NONE);
}

#[test]
fn lines_take_turns_and_one_that_must_wait_holds_up_no_other() {
    let mut lines = Lines::default();
    for (owner, waiter) in [(1, 'a'), (1, 'b'), (1, 'c'), (2, 'x'), (3, 'd'), (3, 'e')] {
        lines.push(Class::State.of(Seal(owner)), waiter);
    }
    let served = std::iter::from_fn(|| lines.pop(|_, waiter| *waiter != 'x'));
    assert_eq!(served.map(|(_, waiter)| waiter).collect::<String>(), "adbec");
}
