//! `twinrun invoke --file`

use crate::cli::{json, run};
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
