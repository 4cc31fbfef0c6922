#include "rpc/identity.h"

namespace fidelis {

std::string_view get_role_name(Role role) {
  switch (role) {
    case Role::kReader:
      return "reader";
    case Role::kIngester:
      return "ingester";
    case Role::kAdmin:
      return "admin";
    case Role::kServer:
      return "server";
  }
  __builtin_unreachable();
}

std::optional<Role> parse_role(std::string_view name) {
  for (const Role role : {Role::kReader, Role::kIngester, Role::kAdmin, Role::kServer}) {
    if (get_role_name(role) == name) return role;
  }
  return std::nullopt;
}

}  // namespace fidelis
