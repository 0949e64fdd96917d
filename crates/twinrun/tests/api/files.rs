//! `twinrun invoke --file`

use crate::access::withdraw;
use crate::cli::{command, json, run};
use crate::rig::{Rig, eventually};

#[test]
fn a_payroll_that_is_run_again_pays_each_row_once() {
    let rig = Rig::start(|_| {});
    let write = |name: &str, text: &str| std::fs::write(rig.dir().join(name), text).unwrap();
    write("token", &rig.new_token("invoke"));
    let funds = (1 << 60) + 1;
    write("opening.jsonl", &format!(r#"{{"key": 1, "entity": "acme", "amount": {funds}}}"#));
    let opened = json(&rig, 0, "invoke account deposit --file opening.jsonl --token-file token");
    assert_eq!(opened["commit"]["result"]["balance"], funds);

    let rows = (1..=1500).map(|number| format!("pay-{number};Ann;{number:04};{number}\r\n"));
    let payroll =
        String::from_iter(["\u{feff}Key;Name;To;Amount\r\n".into()].into_iter().chain(rows));
    let pay = "invoke account/acme transfer --file payroll.csv --ignore name --wait 60";
    write("payroll.csv", &format!("{payroll}bonus;Bob;bob;12,50"));
    assert!(run(&rig, 2, pay).contains("line 1502: `Amount` is \"12,50\""));
    assert_eq!(rig.balance("acme"), funds);

    write("payroll.csv", &format!("{payroll}bonus;Bob;bob;{}", funds + 1));
    for _repeat in 0..2 {
        let shown = run(&rig, 3, pay);
        assert!(
            shown.contains("line 1502: declined") && shown.contains("1500 committed, 1 declined")
        );
        assert_eq!([rig.balance("acme"), rig.balance("0007")], [funds - 1500 * 1501 / 2, 7]);
    }

    // The withdrawal would be declined for good if it ran before its deposit.
    write(
        "moves.csv",
        "key,entity,handler,amount\n1,account/cy,deposit,5\n2,account/cy,withdraw,3",
    );
    run(&rig, 0, "handler pause account/deposit");
    eventually("the shard knows", || {
        (rig.invocation("account/cy/deposit", "probe").send("{}").status == 503).then_some(())
    });
    assert!(run(&rig, 75, "invoke --file moves.csv --wait 2").contains("1 not sent"));
    run(&rig, 0, "handler resume account/deposit");
    assert!(run(&rig, 0, "invoke --file moves.csv --wait 60").contains("2 committed"));
    assert_eq!(rig.balance("cy"), 2);
}

#[test]
fn a_row_that_stays_open_holds_up_no_other_entitys_later_rows() {
    let rig = Rig::start(|_| {});
    rig.fund("ann", 5);
    run(&rig, 0, "handler pause account/credit");
    let rows = "key,entity,handler,to,amount\n1,account/ann,transfer,cy,4\n2,account/ann,withdraw,,1\n\
                3,account/bob,deposit,,3\n4,account/bob,withdraw,,2";
    std::fs::write(rig.dir().join("rows.csv"), rows).unwrap();
    // On a busy host, Bob's rows can outlast the wait too.
    eventually("only Ann's second row is left", || {
        let shown = run(&rig, 75, "invoke --file rows.csv --wait 2");
        shown.contains("2 committed, 1 pending, 1 not sent").then_some(())
    });
    assert_eq!([rig.balance("ann"), rig.balance("bob")], [1, 1]);
}

#[test]
fn a_row_that_has_committed_is_not_called_refused_when_its_repeat_is() {
    let rig = Rig::start(|_| {});
    let token = rig.new_token("invoke");
    rig.fund("ann", 5);
    // Ann's row stays pending, and Bob's answer is the reason to repeat it.
    run(&rig, 0, "handler pause account/credit");
    let rows =
        "key,entity,handler,to,amount\n1,account/ann,transfer,cy,5\n2,account/bob,deposit,,1";
    std::fs::write(rig.dir().join("rows.csv"), rows).unwrap();
    let pay = "invoke --file rows.csv --token-file config/tokens/test-invoke.token";
    let shown = std::thread::scope(|scope| {
        scope.spawn(|| {
            rig.await_balance("ann", 0);
            rig.await_balance("bob", 1);
            withdraw(&rig, &token);
        });
        run(&rig, 75, pay)
    });
    assert!(!shown.contains("refused"), "{shown}");
}

#[test]
fn a_file_gets_past_a_deleted_entity_and_more_rows_than_a_client_keeps_open() {
    let rig = Rig::faulty(2, 4);
    let write = |text: &str| std::fs::write(rig.dir().join("rows.csv"), text).unwrap();
    run(&rig, 0, "delete account/gone");
    write("key,entity,amount\n1,gone,1\n2,ann,2");
    let (_, shown) = command(&rig, "invoke account deposit --file rows.csv --in-order --wait 60");
    assert!(shown.contains("1 committed, 1 refused") && !shown.contains("Run the file"), "{shown}");

    let large = "x".repeat(250_000);
    let row = |number| format!("{number},ann-{number},\"\"\"{large}\"\"\"\n");
    write(&format!("key,entity,body\n{}", String::from_iter((0..300).map(row))));
    let shown = run(&rig, 0, "invoke calendar call_off --file rows.csv --wait 60");
    assert!(shown.contains("300 rows: 300 committed"), "{shown}");
}
