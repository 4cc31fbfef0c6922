#pragma once

namespace fidelis {

/// Makes an allocation failure that no caller can handle, as in a callback on an I/O thread, end
/// the process with a message and EXIT_FAILURE. Any other cause of std::terminate() still aborts.
void install_terminate_handler();

}  // namespace fidelis
