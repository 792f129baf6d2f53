"""One import has two bank files: one shows a credit as booked, and the other as cancelled. If the latter comes first, the credit is booked and nothing is listed.
The control gives the files in the other order."""

import argparse

import driver
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill = firms.nodes[0]
        firms.run_command(mill, "invoice", "Bakery", "INV-101", 1000, "--issue-date", firms.get_day(-3))
        firms.run_command(mill, "source", "bank", "--from", firms.get_day(-3))
        header, fee = "booking date,counterparty,amount,reference,status", f"{firms.get_day(-3)},Bank,-5,Fee,Booked"
        paths = [
            firms.write_file([header, fee, f"{firms.get_day(-2)},Bakery,1000,INV-101,{status}"])
            for status in ["Cancelled", "Booked"]
        ]
        result = firms.run_command(
            mill,
            "bank-statement",
            *(reversed(paths) if options.control else paths),
            "--posted-through",
            firms.get_day(-1),
            is_checked=False,
        )
        print(result.stdout, result.stderr)
        firms.wait_until_idle()
        balance, question_count = firms.get_balance(0, 1), len(mill.list_items("/v1/transfers"))
        print(f"expected the balance 1000.00 or a question, got {balance} and {question_count} questions")
        return int(balance != 1000 and not question_count)


driver.run_main(run_scenario, control=0)
