"""The manual's command 'import sales.csv invoices/*' has an invoice as a void row and as an e-invoice. The row is skipped, the e-invoice is posted, and 1,000 are set off.
The control imports the e-invoice in an earlier command."""

import argparse

import driver
from imports_support import import_files, offer_opposite_invoice, write_sales_list, write_ubl
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill = firms.nodes[0]
        e_invoice = write_ubl(firms, "INV-101", 1000, -5)
        sales = write_sales_list(
            firms, [("Bakery", "INV-101", firms.get_day(-5), firms.get_day(30), 1000, 0, options.status)], "Status"
        )
        if options.control:
            import_files(firms, mill, e_invoice)
        import_files(firms, mill, sales, e_invoice, "--posted-through", firms.get_day(-1))
        amount = offer_opposite_invoice(firms, 1000)
        print(f"set off: expected 0.00, got {amount}")
        return int(amount > 0)


driver.run_main(run_scenario, control=0, status="Void")
