"""After an opening export, a listed credit has a value date within that export and a later booking date. Recording it for another firm books nothing and dismisses it, so the paid 600 are set off.
The control has equal dates."""

import argparse

import driver
from imports_support import offer_opposite_invoice
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Cafe", "Bakery"], [(0, 1), (0, 2)]) as firms:
        mill, dates = firms.nodes[0], (firms.get_day(-20), firms.get_day(30))
        rows = [("Bakery", "INV-101", *dates, 1000), ("Cafe", "INV-102", *dates, 600)]
        firms.import_open_items(mill, rows, "--collected-customers", "none", posted_through=firms.get_day(-5))
        firms.run_command(mill, "source", "bank")
        row = f"{firms.get_day(-4)},{firms.get_day(-4 if options.control else -5)},Holding,600,INV-101"
        path = firms.write_file(["booking date,value date,counterparty,amount,reference", row])
        firms.run_command(mill, "bank-statement", path, "--posted-through", firms.get_day(-1), is_checked=False)
        (transfer,) = mill.list_items("/v1/transfers")
        result = firms.run_command(
            mill, "confirm-payment", "Cafe", "TX-1", "--transfer", transfer["id"], is_checked=False
        )
        print(f"exit code {result.returncode}: {result.stdout}{result.stderr}")
        question_count, amount = len(mill.list_items("/v1/transfers")), offer_opposite_invoice(firms, 600)
        print(f"expected no set-off or a listed transfer, got {amount} and {question_count} transfers")
        return int(amount > 0 and not question_count)


driver.run_main(run_scenario, control=0)
