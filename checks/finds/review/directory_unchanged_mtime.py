"""On some network drives, a move into a directory does not change its mtime. The connector then takes the old export for a new one.

The script models that by keeping the mtime of `booked`. --trigger none updates it, as ext4 and NTFS do.
"""

import os
from datetime import UTC, datetime

import driver
from review_support import Pair, report_result


def set_modification_time(path, day, hour):
    os.utime(path, (datetime(day.year, day.month, day.day, hour, tzinfo=UTC).timestamp(),) * 2)


def run_scenario(options):
    with Pair(options.base_port) as pair:
        pair.start_nodes()
        directory, invoice_day = os.path.join(pair.directory, "exchange"), pair.get_day(-2)
        booked_directory = os.path.join(directory, "booked")
        os.makedirs(booked_directory)
        set_modification_time(booked_directory, pair.get_day(-1), 9)

        def export_items():
            path = os.path.join(directory, f"receivables-{pair.get_day()}.csv")
            with open(path, "w") as file:
                file.write(f"customer,invoice number,invoice date,amount due\nBakery,M-1,{invoice_day},1000\n")
            set_modification_time(path, pair.get_day(), 2)

        export_items()
        pair.connect_program(pair.mill, {"directory": {"path": directory, "layout": "odoo"}})
        pair.run_checked(pair.bakery, "invoice", "Mill", "B-1", "300")
        assert driver.wait_until(lambda: not pair.list_open_amounts("payable"), 20), "B-1 was not set off"
        pair.advance_day()
        export_items()
        pair.run_connector()
        (name,) = os.listdir(os.path.join(directory, "set-offs"))
        os.rename(os.path.join(directory, "set-offs", name), os.path.join(booked_directory, name))
        set_modification_time(booked_directory, pair.get_day(0 if options.trigger == "none" else -2), 9)
        status = pair.run_connector()
        print({key: status[key] for key in ["error", "needs_confirmation", "waiting_for"]})
        return report_result(
            "open amount of M-1, and error",
            ["700.00", None],
            [pair.list_open_amounts("receivable").get("M-1"), status["error"]],
        )


driver.run_main(run_scenario, base_port=6000, trigger="unchanged")
