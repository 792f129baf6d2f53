"""A customer changes its name in config.toml to that of a firm without a trustline. The supplier's next statement books that firm's 750 to it without a question, although an invoice import refuses the name.
In the control it takes an unused name."""

import argparse
import pathlib

import driver
from payrun_support import Firms, report_result


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        name, day = "Corner Shop" if options.control else "Hotel Krone", firms.get_day(-6)
        firms.run_command(mill, "invoice", "Bakery", "INV-101", 1000, "--issue-date", day)
        firms.run_command(mill, "source", "bank", "--from", day)
        bakery.stop_process()
        path = pathlib.Path(bakery.directory, "config.toml")
        path.write_text(path.read_text().replace('name = "Bakery"', f'name = "{name}"'))
        bakery.start_process()
        assert driver.wait_until(lambda: firms.get_trustline(0, 1)["peer_name"] == name, 30), (
            "the new name did not arrive within 30 s"
        )
        print(
            firms.import_bank_rows(
                mill, [(day, "Hotel Krone", 750, "INV-555")], "--posted-through", firms.get_day(-1)
            ).stdout
        )
        return report_result("balance", 1000, firms.get_balance(0, 1))


driver.run_main(run_scenario, control=0)
