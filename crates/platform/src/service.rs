//! Runs this process as the Windows service `Sinbrook`.

use std::error::Error;
use std::ffi::OsString;
use std::io;
use std::sync::OnceLock;
use std::time::Duration;

use windows_service::service::{
    ServiceControl, ServiceControlAccept, ServiceExitCode, ServiceState, ServiceStatus, ServiceType,
};
use windows_service::service_control_handler::{ServiceControlHandlerResult, ServiceStatusHandle, register};
use windows_service::{define_windows_service, service_dispatcher};

use crate::signals::SERVICE_STOP;

const SERVICE_NAME: &str = "Sinbrook";
/// Covers the 18 s in which a relay drains its sessions.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);

/// How the service's task has ended.
pub type TaskResult = Result<(), Box<dyn Error>>;

/// The service manager calls a plain function, on a thread of its own.
static TASK: OnceLock<Box<dyn Fn() -> TaskResult + Send + Sync>> = OnceLock::new();
static STATUS_HANDLE: OnceLock<ServiceStatusHandle> = OnceLock::new();

define_windows_service!(enter_service, run_task);

/// Runs `task`, which must end at a [stop signal](crate::signals::watch_stop_signals). Its error is logged and ends the
/// process, which the service manager takes for a failure and starts again.
pub fn run_service(task: impl Fn() -> TaskResult + Send + Sync + 'static) -> io::Result<()> {
    TASK.get_or_init(|| Box::new(task));
    service_dispatcher::start(SERVICE_NAME, enter_service).map_err(io::Error::other)
}

fn run_task(_arguments: Vec<OsString>) {
    let run_until_stopped = || -> TaskResult {
        STATUS_HANDLE.set(register(SERVICE_NAME, handle_control)?).ok();
        report_state(ServiceState::Running)?;
        TASK.wait()()?;
        Ok(report_state(ServiceState::Stopped)?)
    };
    if let Err(error) = run_until_stopped() {
        tracing::error!("{error}");
        std::process::exit(1);
    }
}

fn handle_control(control: ServiceControl) -> ServiceControlHandlerResult {
    match control {
        ServiceControl::Stop | ServiceControl::Preshutdown => {
            report_state(ServiceState::StopPending).ok();
            SERVICE_STOP.send_replace(true);
        }
        ServiceControl::Interrogate => {}
        _ => return ServiceControlHandlerResult::NotImplemented,
    }
    ServiceControlHandlerResult::NoError
}

fn report_state(state: ServiceState) -> windows_service::Result<()> {
    // The notice before a shutdown leaves more time than the shutdown itself, and the network is still up.
    let controls = ServiceControlAccept::STOP | ServiceControlAccept::PRESHUTDOWN;
    STATUS_HANDLE.wait().set_service_status(ServiceStatus {
        service_type: ServiceType::OWN_PROCESS,
        current_state: state,
        controls_accepted: if state == ServiceState::Running { controls } else { ServiceControlAccept::empty() },
        exit_code: ServiceExitCode::NO_ERROR,
        checkpoint: 0,
        wait_hint: if state == ServiceState::StopPending { STOP_TIMEOUT } else { Duration::ZERO },
        process_id: None,
    })
}
