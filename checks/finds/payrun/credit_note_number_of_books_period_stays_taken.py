"""A firm had the source books, and now has typed. A new credit note with the number and amount of an old one, but another date and invoice, is answered as recorded, and the cancelled 300 are set off.
The control has another number."""

import argparse

import driver
from imports_support import offer_opposite_invoice
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill = firms.nodes[0]
        firms.run_command(mill, "source", "books")
        firms.import_open_items(
            mill,
            [("Bakery", "INV-1", firms.get_day(-60), firms.get_day(-30), 500)],
            "--collected-customers",
            "none",
            posted_through=firms.get_day(-50),
        )
        firms.run_command(mill, "credit-note", "Bakery", "CN-1", 300, "--issue-date", firms.get_day(-45))
        firms.import_open_items(
            mill, [("Market", "INV-2", firms.get_day(-60), firms.get_day(-30), 5)], posted_through=firms.get_day(-1)
        )
        firms.run_command(mill, "source", "typed")
        firms.run_command(mill, "invoice", "Bakery", "INV-9", 1000)
        result = firms.run_command(
            mill,
            "credit-note",
            "Bakery",
            "CN-2" if options.control else "CN-1",
            300,
            "--invoice",
            "INV-9",
            "--issue-date",
            firms.get_day(),
            is_checked=False,
        )
        print(result.returncode, result.stdout, result.stderr)
        amount = offer_opposite_invoice(firms, 1000)
        print(f"set off: expected 700.00 or a refused credit note, got {amount}")
        return int(result.returncode == 0 and amount > 700)


driver.run_main(run_scenario, control=0)
