"""With the source typed and an attested day, one import has a sales list and its e-invoices, which show a factor. The list's invoices are set off before the exclusions of the same import are issued.
The control imports only the e-invoices."""

import argparse
import time

import driver
from imports_support import write_sales_list, write_ubl
from payrun_support import Firms, report_result


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(bakery, "invoice", "Mill", "B-7", 50000)
        firms.run_command(mill, "posted-through", firms.get_day(-1))
        numbers = [f"INV-{100 + index}" for index in range(options.invoice_count)]
        paths = [write_ubl(firms, number, 100, -5, type_code=393) for number in numbers]
        if not options.control:
            paths.insert(
                0,
                write_sales_list(
                    firms, [("Bakery", number, firms.get_day(-5), firms.get_day(30), 100, 100) for number in numbers]
                ),
            )
        firms.run_command(mill, "import", *paths, "--collected-customers", "none")
        time.sleep(1.5)
        return report_result(
            "set off of the factored invoices", "0.00", firms.get_trustline(0, 1)["receivables"]["set_off"]
        )


driver.run_main(run_scenario, control=0, invoice_count=600)
