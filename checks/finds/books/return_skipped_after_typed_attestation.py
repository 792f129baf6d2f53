"""With the source typed, a returned payment in a bank statement is skipped if posted-through has already attested the payments of its day,
so the debt stays too low and nothing is listed. The control imports the statement before the attestation."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.import_invoices([(bakery, "INV-101", -12, 30, 1000, 1000)])
        mill.post_document(bakery, "payment", "TX-1", 1000, invoices=["INV-101"], value_date=circle.format_date(-6))
        if not options.control:
            mill.post_day(-1)
        report = mill.import_bank_rows([(-3, "Bakery", "Return INV-101", -1000)])
        print([(item["amount"], item["state"], item.get("message")) for item in report["items"]])
        mill.post_day(-1)
        return compare_results(
            ("listed debits", ["-1000.00"], [transfer["amount"] for transfer in mill.list_transfers("all")])
        )


driver.run_main(run_scenario, control=0)
