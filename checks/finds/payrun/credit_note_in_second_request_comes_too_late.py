"""With the source typed and an attested day, one command imports 520 e-invoices and a credit note that cancels the first. The command sends two requests, and the cancelled 1,000 are set off in between.
The control has 20 e-invoices, so one request."""

import argparse
import time

import driver
from imports_support import write_ubl
from payrun_support import Firms, report_result


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery", "Cafe"], [(0, 1), (0, 2)]) as firms:
        mill, bakery, _ = firms.nodes
        firms.run_command(bakery, "invoice", "Mill", "B-7", 5000)
        firms.run_command(mill, "posted-through", firms.get_day(-1))
        paths = [write_ubl(firms, "INV-100", 1000, -5)]
        paths += [
            write_ubl(firms, f"INV-{index}", 10, -5, buyer="Cafe")
            for index in range(101, 120 if options.control else 620)
        ]
        paths.append(write_ubl(firms, "CN-7", 1000, 0, type_code=381, references=["INV-100"]))
        firms.run_command(mill, "import", *paths, "--collected-customers", "none")
        time.sleep(1.5)
        return report_result(
            "set off of the cancelled invoice", "0.00", firms.get_trustline(0, 1)["receivables"]["set_off"]
        )


driver.run_main(run_scenario, control=0)
