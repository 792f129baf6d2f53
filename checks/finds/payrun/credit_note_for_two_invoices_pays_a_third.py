"""A UBL credit note names INV-102 and INV-103, and cancels both. It is booked to the older INV-101, so the cancelled invoices are set off and the due one is not paid.
The control has one credit note for each."""

import argparse

import driver
from imports_support import import_files, write_ubl
from payrun_support import Firms, report_result


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill = firms.nodes[0]
        invoices = [
            write_ubl(firms, "INV-101", 1000, -30, 0),
            write_ubl(firms, "INV-102", 600, -6),
            write_ubl(firms, "INV-103", 400, -6),
        ]
        groups = [(600, ["INV-102"]), (400, ["INV-103"])] if options.control else [(1000, ["INV-102", "INV-103"])]
        credit_notes = [
            write_ubl(firms, f"CN-{index}", amount, -4, type_code=381, references=numbers)
            for index, (amount, numbers) in enumerate(groups, 7)
        ]
        import_files(firms, mill, *invoices, *credit_notes, "--posted-through", firms.get_day(-1))
        print("clearable:", firms.get_trustline(0, 1)["receivables"]["clearable"])
        return report_result("open invoices", ["INV-101"], sorted(firms.list_open_amounts(mill, "receivable")))


driver.run_main(run_scenario, control=0)
