"""The manual's recipes in Python."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import twinrun


def recipe(name: str) -> Any:
    page = (Path(__file__).parent / "recipes.md").read_text()
    names: dict[str, Any] = {}
    exec("\n".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL)), names)
    return names[name]


def test_a_trial_balance_holds_while_payments_run(client: twinrun.Client, account: str) -> None:
    trial_balance, house = recipe("trial_balance"), account.removeprefix("account/")
    accounts = [f"{account}-{nth}" for nth in range(4)]
    for it in accounts:
        client.invoke(it, "deposit", {"amount": 1000}, key="funds")

    def buy(payer: int) -> None:
        for nth in range(15):
            merchant = f"{house}-{(payer + nth) % 4}"
            body = {"merchant": merchant, "amount": 10, "fee_account": house, "fee": 1}
            client.invoke(accounts[payer], "purchase", body, key=str(nth))
            assert trial_balance(client, f"fees/{house}", accounts) == 4000
            assert exported_total(client, "account", "fees", prefix=house) == 4000

    exported_total = recipe("exported_total")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(buy, range(4)))
    assert trial_balance(client, f"fees/{house}", []) == 60
    assert list(client.list("account", prefix=f"{house}-")) == accounts
    assert f"fees/{house}" in client.list("fees")
