"""With the source bank, two weekly lists each have a credit note under the invoice's number: 300, and 200 with another date. The second is reported as already saved, and its 200 are set off.
The control gives it another number."""

import argparse

import driver
from imports_support import import_files, offer_opposite_invoice, write_sales_list
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, get_day = firms.nodes[0], firms.get_day
        firms.run_command(mill, "source", "bank", "--from", get_day(-10))
        rows = [
            ("Bakery", "INV-101", get_day(-10), get_day(30), 1000, 1000, "Invoice"),
            ("Bakery", "INV-101", get_day(-9), get_day(-9), -300, -300, "Credit Note"),
        ]
        assert import_files(firms, mill, write_sales_list(firms, rows, "Type")) == 0
        row = (
            "Bakery",
            "INV-101/2" if options.control else "INV-101",
            get_day(-2),
            get_day(-2),
            -200,
            -200,
            "Credit Note",
        )
        exit_code = import_files(firms, mill, write_sales_list(firms, [row], "Type"))
        firms.import_bank_rows(mill, [(get_day(-10), "Bank", -5, "Fee")], "--posted-through", get_day(-1))
        amount = offer_opposite_invoice(firms, 1000)
        print(f"set off: expected 500.00 or a refused row, got {amount}")
        return int(exit_code == 0 and amount > 500)


driver.run_main(run_scenario, control=0)
