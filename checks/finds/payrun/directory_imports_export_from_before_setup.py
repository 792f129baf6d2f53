"""The directory connector is set up again on a directory that it has used before. It imports that morning's export, which lacks the set-offs that were booked by hand since, and their debt returns."""

import os

import driver
from payrun_support import Firms, report_result, run_connector


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        directory, first_day = os.path.join(firms.directory, "exchange"), firms.get_day()
        os.mkdir(directory)

        def export_items(open_amount):
            path = os.path.join(directory, f"receivables-{firms.get_day()}.csv")
            with open(path, "w") as file:
                file.write(f"customer,invoice number,invoice date,amount due\nBakery,M-1,{first_day},{open_amount}\n")
            os.utime(path, (firms.get_time() - 3600,) * 2)

        # The file system does not have the nodes' clock.
        set_creation_time = lambda: os.utime(os.path.join(directory, "booked"), (firms.get_time(),) * 2)
        settings = [
            "connector",
            "directory",
            directory,
            *["--layout", "odoo", "--collected-customers", "none", "--posting-delay-days", "1"],
        ]
        firms.run_command(bakery, "set-off", "Mill", "--payment-run", "on")
        firms.run_command(mill, *settings)
        set_creation_time()
        for open_amount in ["1000.00", "600.00"]:
            firms.advance_days(1)
            export_items(open_amount)
            assert run_connector(firms, mill)["error"] is None
        firms.run_command(bakery, "invoice", "Mill", "B-1", "300")
        assert driver.wait_until(lambda: not firms.list_open_amounts(bakery, "receivable"), 30), (
            "B-1 was not set off within 30 s"
        )
        firms.run_command(mill, "connector", "remove")
        firms.advance_days(1)
        export_items("600.00")
        firms.run_command(mill, "export", "odoo", "--from", first_day, "--to", firms.get_day(-1))
        if options.control:
            # As if the set-up had created `booked`.
            set_creation_time()
        print(firms.run_command(mill, *settings, "--exports-are-booked", is_checked=False).stdout)
        firms.wait_until_idle()
        return report_result("balance after 400.00 is paid and 300.00 is set off", 300, firms.get_balance(0, 1))


driver.run_main(run_scenario, control=0)
